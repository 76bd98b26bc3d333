// The only page that is shown without a session.
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { farewell, logIn } from "../api/session";
import { Field } from "../parts/Field";
import { Brand } from "./Banner";

export function Login() {
  const form = useRef<HTMLFormElement>(null);
  const [message, setMessage] = useState(farewell.value);
  useLayoutEffect(() => form.current!.querySelector("input")!.focus(), []);

  function submit(event: Event) {
    event.preventDefault();
    const fields = new FormData(form.current!);
    setMessage("Logging in…");
    logIn(`${fields.get("name")}`, `${fields.get("password")}`).catch((error: Error) =>
      setMessage(error.message),
    );
  }

  return (
    <main class="login">
      <form ref={form} onSubmit={submit}>
        <h1>
          <Brand />
        </h1>
        <Field label="Name" name="name" autoComplete="username" autoCapitalize="none" />
        <Field label="Password" name="password" type="password" autoComplete="current-password" />
        <button class="primary">Log in</button>
        <p role="alert">{message}</p>
      </form>
    </main>
  );
}
