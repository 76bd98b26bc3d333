// One trend. A null is a gap, and the line breaks there.
import { useLayoutEffect, useRef } from "preact/hooks";
import uPlot from "uplot";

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
  /** The scale shows at least this much, so that noise does not look like news. */
  atLeast: readonly [least: number, most: number];
  per: number;
  rules?: readonly number[];
  onCursor?: (index: number | undefined) => void;
}

/** The room for a scale's labels. The style sheet leaves the same beside strips and time axes. */
const scale_rem = 3.25;

const styleOf = (name: string) => getComputedStyle(document.documentElement).getPropertyValue(name);

/** Hatches the steps without data, to tell them from a line that runs along the edge. */
function drawGaps(plot: uPlot, { x, span, lines }: PlotProps) {
  const { ctx, bbox } = plot;
  const gaps = new Path2D();
  let known_until = span[0];
  const close = (until: number) => {
    const [left, right] = [known_until, until].map((at) => plot.valToPos(at, "x", true));
    if (right! > left!) gaps.rect(left!, bbox.top, right! - left!, bbox.height);
  };
  const step = (x[1] ?? 0) - (x[0] ?? 0);
  x.forEach((at, index) => {
    if (lines[0]!.values[index] === null) return;
    if (at > known_until + 1.5 * step) close(at);
    known_until = Math.max(at, span[0]);
  });
  if (span[1] > known_until + 3 * step) close(span[1]);

  ctx.save();
  ctx.clip(gaps);
  ctx.beginPath();
  for (let left = -bbox.height; left < bbox.width; left += parseFloat(styleOf("font-size")) / 2) {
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
    width: rem / 10,
    points: { show: false },
    ...(isOrder && { dash: [rem / 3, rem / 4], paths: uPlot.paths.stepped!({ align: 1 }) }),
  });
  const range: uPlot.Range.Function = (_, least, most) => {
    const [low, high] = latest.current.atLeast;
    return [Math.min(low, least ?? low), Math.max(high, most ?? high)];
  };
  return {
    width: element.clientWidth,
    height: element.clientHeight,
    padding: [rem / 2, 0, rem / 2, 0],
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
        values: (_, splits) => splits.map((value) => `${value / per}`),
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
  useLayoutEffect(() => plot.current?.setData(data()), [props.x, props.span[1]]);

  return <div ref={element} class="plot" role="img" aria-label={props.label} />;
}
