// One trend. A null is a gap, and the line breaks there.
import uPlot from "uplot";
import { useLayoutEffect, useRef } from "preact/hooks";
import { count } from "../format";

export type Values = readonly (number | null)[];

export interface Line {
  values: Values;
  /** A limit or a command: dashed, and in steps. */
  isOrder?: boolean;
}

export interface PlotProps {
  label: string;
  x: readonly number[];
  span: readonly [from: number, to: number];
  lines: readonly Line[];
  /** The scale shows at least this much, so that noise is not magnified. */
  atLeast?: readonly [least: number, most: number];
  per: number;
  rules?: readonly number[];
  onCursor?: (index: number | undefined) => void;
}

/** A history's values are means over steps, so each belongs in the middle of its step. */
export function timesOf({ utc_ms, step_ms }: { utc_ms: readonly number[]; step_ms: number }) {
  const span = [utc_ms[0] ?? 0, (utc_ms.at(-1) ?? 0) + step_ms] as const;
  return { x: utc_ms.map((start_ms) => start_ms + step_ms / 2), span };
}

/** The room for a scale's labels. The style sheet leaves the same beside strips and time axes. */
const scale_rem = 3.25;

const scaleLabel = (value: number) =>
  `${value}`.length > 6 ? Number(value.toPrecision(4)).toExponential() : `${value}`;

const styleOf = (name: string) => getComputedStyle(document.documentElement).getPropertyValue(name);

/** The last steps are not a gap: they are still being recorded. */
function gapsOf({ x, span, lines }: PlotProps): [from: number, to: number][] {
  const gaps: [number, number][] = [];
  const step = (x[1] ?? 0) - (x[0] ?? 0);
  let known_until = span[0];
  x.forEach((at, index) => {
    if (lines[0]!.values[index] === null) return;
    if (at > known_until + 1.5 * step) gaps.push([known_until, at]);
    known_until = at;
  });
  if (span[1] > known_until + 3 * step) gaps.push([known_until, span[1]]);
  return gaps;
}

/** Hatched, to tell them from a line that runs along the edge. */
function drawGaps(plot: uPlot, props: PlotProps) {
  const { ctx, bbox } = plot;
  const gaps = new Path2D();
  for (const gap of gapsOf(props)) {
    const [left, right] = gap.map((at) => plot.valToPos(at, "x", true));
    gaps.rect(left!, bbox.top, right! - left!, bbox.height);
  }
  const pitch = (devicePixelRatio * parseFloat(styleOf("font-size"))) / 2;
  ctx.save();
  ctx.clip(gaps);
  ctx.beginPath();
  for (let left = -bbox.height; left < bbox.width; left += pitch) {
    ctx.moveTo(bbox.left + left, bbox.top + bbox.height);
    ctx.lineTo(bbox.left + left + bbox.height, bbox.top);
  }
  ctx.strokeStyle = styleOf("--hatch");
  ctx.lineWidth = devicePixelRatio;
  ctx.stroke();
  ctx.restore();
}

function drawRules(plot: uPlot, { rules = [] }: PlotProps) {
  plot.ctx.fillStyle = styleOf("--faint");
  for (const at of rules) {
    const left = Math.round(plot.valToPos(at, "x", true));
    if (left >= plot.bbox.left)
      plot.ctx.fillRect(left, 0, devicePixelRatio, plot.ctx.canvas.height);
  }
}

function optionsFor(element: HTMLElement, latest: { current: PlotProps }): uPlot.Options {
  const rem = parseFloat(styleOf("font-size"));
  const { lines, per } = latest.current;
  const lineOf = ({ isOrder }: Line): uPlot.Series => ({
    stroke: styleOf(isOrder ? "--order" : "--ink"),
    width: rem / 9,
    points: { show: false },
    ...(isOrder && { dash: [rem / 3, rem / 4], paths: uPlot.paths.stepped!({ align: 1 }) }),
  });
  const range: uPlot.Range.Function = (_, least, most) => {
    const { atLeast } = latest.current;
    if (!atLeast) return uPlot.rangeNum(least ?? 0, most ?? 1, 0.1, true);
    const [low, high] = atLeast;
    return [Math.min(low, least ?? low), Math.max(high, most ?? high)];
  };
  return {
    width: element.clientWidth,
    height: element.clientHeight,
    padding: [rem / 2, 0, rem / 2, 0],
    pxAlign: false,
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, points: { show: false }, sync: { key: "trends" } },
    scales: { x: { time: false, range: () => [...latest.current.span] }, y: { range } },
    series: [{}, ...lines.map(lineOf)],
    axes: [
      { show: false },
      {
        size: scale_rem * rem,
        space: 1.7 * rem,
        gap: rem / 3,
        font: `${Math.round(0.8 * rem)}px ${styleOf("font-family")}`,
        stroke: styleOf("--muted"),
        ticks: { show: false },
        grid: { stroke: styleOf("--rule"), width: 1 },
        values: (_, splits) => splits.map((value) => scaleLabel(value / per)),
      },
    ],
    hooks: {
      drawAxes: [
        (plot) => drawGaps(plot, latest.current),
        (plot) => drawRules(plot, latest.current),
      ],
      setCursor: [(plot) => latest.current.onCursor?.(plot.cursor.idx ?? undefined)],
    },
  };
}

export function Plot(props: PlotProps) {
  const element = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot>();
  const latest = useRef(props);
  latest.current = props;
  const data = () =>
    [latest.current.x, ...latest.current.lines.map((line) => line.values)] as uPlot.AlignedData;

  // Text and lines scale with the window, so a plot is made anew for each size.
  useLayoutEffect(() => {
    const observer = new ResizeObserver(() => {
      plot.current?.destroy();
      plot.current = new uPlot(optionsFor(element.current!, latest), data(), element.current!);
    });
    observer.observe(element.current!);
    return () => {
      observer.disconnect();
      plot.current?.destroy();
    };
  }, []);
  useLayoutEffect(() => plot.current?.setData(data()), [props.lines[0]!.values]);

  const label = `${props.label}, with ${count(gapsOf(props).length, "gap")}`;
  return <div ref={element} class="plot" role="img" aria-label={label} />;
}
