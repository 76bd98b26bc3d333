// The boxes that pages are made of.
import type { ComponentChildren } from "preact";
import type { Resource } from "../api/resource";

export type Severity = "high" | "medium" | "low" | "unknown";

const shapes: Record<Severity, string> = {
  high: "M1 1h10v10H1z",
  medium: "M6 .5 11.7 11H.3z",
  low: "M6 1a5 5 0 1 0 0 10A5 5 0 0 0 6 1z",
  unknown: "M6 0l6 6-6 6-6-6z",
};

/**
 * The only colour on a page, with a shape for those who cannot tell colours. Hollow if
 * acknowledged.
 */
export function Mark({ severity, hollow }: { severity: Severity; hollow?: boolean }) {
  return (
    <svg class={`mark ${severity} ${hollow ? "hollow" : ""}`} viewBox="0 0 12 12" aria-hidden>
      <path d={shapes[severity]} />
    </svg>
  );
}

interface Props {
  title: string;
  class?: string;
  tools?: ComponentChildren;
  /** Where its content comes from, if not from the stream. The panel says when that is stale. */
  source?: Resource<unknown>;
  children: ComponentChildren;
}

function noteOnGaps({ may_lack_entries_of: gateways }: { may_lack_entries_of?: number[] }) {
  return gateways && `May lack entries made at gateway ${gateways.join(", ")}`;
}

export function Panel({ title, class: kind = "", tools, source, children }: Props) {
  const isStale = source?.value ? source.stale : source?.failure;
  const warning = source?.value ? (isStale ? "Stale" : noteOnGaps(source.value)) : source?.failure;
  return (
    <section class={`panel ${kind} ${isStale ? "stale" : ""}`} aria-label={title}>
      <header>
        <h2>{title}</h2>
        {warning && (
          <span class="marked">
            <Mark severity="unknown" />
            {warning}
          </span>
        )}
        <div class="tools">{tools}</div>
      </header>
      <div class="body">{children}</div>
    </section>
  );
}

export function Facts({ of }: { of: Record<string, ComponentChildren> }) {
  return (
    <dl class="facts">
      {Object.entries(of).map(([name, value]) => (
        <>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </>
      ))}
    </dl>
  );
}

export function Figure(props: { value: string; unit: string; children?: ComponentChildren }) {
  return (
    <div class="figure">
      <p>
        <strong>{props.value}</strong> <small>{props.unit}</small>
      </p>
      {props.children}
    </div>
  );
}

/** One of a few, as a row of buttons. */
export function Choice<Value>(props: {
  label: string;
  options: Record<string, Value>;
  value: Value;
  onChange: (value: Value) => void;
}) {
  return (
    <div class="choice" role="group" aria-label={props.label}>
      {Object.entries(props.options).map(([name, value]) => (
        <button aria-pressed={value === props.value} onClick={() => props.onChange(value)}>
          {name}
        </button>
      ))}
    </div>
  );
}
