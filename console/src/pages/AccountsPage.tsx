// One's own password and tokens; for an engineer, everyone's accounts and tokens.
import { callOnce, type Call, type GetBody, type Schema } from "../api/gateways";
import { slow_poll_ms, useResource } from "../api/resource";
import { hashing_timeout_ms } from "../api/login";
import { identity, may, roles } from "../api/session";
import { dateAndTime, words } from "../format";
import { announce, ask, attempt, confirm, show } from "../parts/Dialog";
import { Field } from "../parts/Field";
import { Facts, Panel } from "../parts/Panel";
import { Table } from "../parts/Table";

type Account = Schema<"Account">;

const nameField = (
  <Field
    label="Name"
    name="name"
    pattern="[a-z][a-z0-9._\-]{0,31}"
    placeholder="lower case, digits, . _ -"
    autoComplete="off"
  />
);

const passwordField = (label: string, name: string) => (
  <Field
    {...{ label, name }}
    type="password"
    minLength={12}
    maxLength={200}
    placeholder="12 characters or more"
    autoComplete="new-password"
  />
);

const resetFields = (
  <>
    {passwordField("New password", "password")}
    <p class="muted">This also ends the account's sessions and tokens.</p>
  </>
);

const roleField = (chosen: string) => (
  <Field
    label="Role"
    name="role"
    defaultValue={chosen}
    options={Object.fromEntries(roles.filter(may).map((role) => [words(role), role]))}
  />
);

/** Sends a form's fields as they are. */
const submitting = (done: string, method: Call["method"], path: string) => (form: FormData) =>
  announce(
    done,
    callOnce(path, { method, body: Object.fromEntries(form), timeout_ms: hashing_timeout_ms }),
  );

export function AccountsPage() {
  return (
    <div class="page accounts">
      <div class="stack">
        {may("engineer") && <Accounts />}
        <Tokens />
      </div>
      <You />
    </div>
  );
}

function You() {
  const { name, role, expires_utc_ms } = identity.value!;
  const fields = (
    <>
      <Field
        label="Present password"
        name="password"
        type="password"
        autoComplete="current-password"
      />
      {passwordField("New password", "new_password")}
      <p class="muted">This also ends your other sessions, and all your tokens.</p>
    </>
  );
  const change = submitting("Your password is changed", "POST", "/session/password");
  return (
    <Panel title="You">
      <div class="operate">
        <Facts
          of={{
            Name: name,
            Role: words(role),
            "Session ends": `${dateAndTime(expires_utc_ms)} UTC`,
          }}
        />
        <button onClick={() => ask("Change your password", fields, "Change", change)}>
          Change password
        </button>
      </div>
    </Panel>
  );
}

function accountActions({ name, role }: Account) {
  const path = `/accounts/${name}`;
  const change = submitting(`The account ${name} is changed`, "PATCH", path);
  const remove = () =>
    attempt(`The account ${name} is removed`, callOnce(path, { method: "DELETE" }));
  return (
    <>
      <button onClick={() => ask(`Role of ${name}`, roleField(role), "Change", change)}>
        Change role
      </button>
      <button onClick={() => ask(`Password of ${name}`, resetFields, "Change", change)}>
        Reset password
      </button>
      <button
        onClick={() =>
          confirm(`Remove ${name}?`, { "Also ends": "its sessions and tokens" }, remove)
        }
      >
        Remove
      </button>
    </>
  );
}

function Accounts() {
  const source = useResource<GetBody<"/api/v1/accounts">>("/accounts", slow_poll_ms);
  const fields = [nameField, roleField("operator"), passwordField("Password", "password")];
  const make = () =>
    ask("New account", fields, "Make", submitting("The account is made", "POST", "/accounts"));
  return (
    <Panel title="Accounts" source={source} tools={<button onClick={make}>New account</button>}>
      <Table
        label="Accounts"
        rows={source.value?.accounts}
        keyOf={(account) => account.name}
        columns={[
          ["Name", (account) => <strong>{account.name}</strong>],
          ["Role", (account) => words(account.role)],
          ["Made (UTC)", (account) => dateAndTime(account.made_utc_ms)],
          ["", accountActions, "actions"],
        ]}
      />
    </Panel>
  );
}

async function makeToken(form: FormData) {
  const body = { ...Object.fromEntries(form), days: Number(form.get("days")) };
  const made = await announce<{ token: string }>(
    "The token is made",
    callOnce("/tokens", { method: "POST", body }),
  );
  show(
    "Copy the token now",
    <>
      <p>It is shown only this once. A program sends it as a bearer token to any gateway.</p>
      <Field
        label="Token"
        name="token"
        value={made.token}
        readOnly
        onFocus={(event) => event.currentTarget.select()}
      />
    </>,
  );
}

function Tokens() {
  const source = useResource<GetBody<"/api/v1/tokens">>("/tokens", slow_poll_ms);
  const fields = [
    nameField,
    roleField("viewer"),
    <Field label="Days" name="days" type="number" min={1} max={3650} defaultValue="365" />,
  ];
  const revoke = ({ id, name, owner }: Schema<"Token">) =>
    confirm(`Revoke ${name}?`, { Owner: owner }, () =>
      attempt(`The token ${name} is revoked`, callOnce(`/tokens/${id}`, { method: "DELETE" })),
    );
  return (
    <Panel
      title="Tokens for programs"
      source={source}
      tools={<button onClick={() => ask("New token", fields, "Make", makeToken)}>New token</button>}
    >
      <Table
        label="Tokens"
        rows={source.value?.tokens}
        keyOf={(token) => token.id}
        empty="No tokens"
        columns={[
          ["Name", (token) => <strong>{token.name}</strong>],
          ["Owner", (token) => token.owner],
          ["Role", (token) => words(token.role)],
          ["Made (UTC)", (token) => dateAndTime(token.made_utc_ms)],
          ["Expires (UTC)", (token) => dateAndTime(token.expires_utc_ms)],
          ["", (token) => <button onClick={() => revoke(token)}>Revoke</button>, "actions"],
        ]}
      />
    </Panel>
  );
}
