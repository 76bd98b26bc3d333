// The only colour on a page. Each kind has a shape of its own, for those who cannot tell colours.
export type Severity = "high" | "medium" | "low" | "unknown";

const shapes: Record<Severity, string> = {
  high: "M1 1h10v10H1z",
  medium: "M6 .5 11.7 11H.3z",
  low: "M6 1a5 5 0 1 0 0 10A5 5 0 0 0 6 1z",
  unknown: "M6 0l6 6-6 6-6-6z",
};

/** Hollow once somebody has taken note. */
export function Mark({ severity, hollow }: { severity: Severity; hollow?: boolean }) {
  return (
    <svg class={`mark ${severity} ${hollow ? "hollow" : ""}`} viewBox="0 0 12 12" aria-hidden>
      <path d={shapes[severity]} />
    </svg>
  );
}
