"""Three pictures. A bar or a line is the median, and each dot is one run."""

import statistics

from matplotlib.figure import Figure

from bench.parts import ETCD_PARTS
from bench.results import DRILLED_SIZES, ROWS, number

COLOURS = {"tidal": "#1f6fb2", "baseline": "#9cc3e4", "skeleton": "#8a8a8a", "etcd": "#d98b2b"}
MISSED_COLOUR = "#c0392b"


def new_figure(title, height, columns=1, **shared):
    figure = Figure(figsize=(9, height), layout="constrained")
    figure.suptitle(title, fontweight="bold")
    panels = figure.subplots(1, columns, squeeze=False, **shared)[0]
    for axes in panels:
        axes.spines[["top", "right"]].set_visible(False)
    return figure, panels


def draw_bar(axes, place, values, colour, caption):
    axes.barh(place, statistics.median(values), color=colour, height=0.65)
    axes.plot(values, [place] * len(values), "k.", markersize=4, clip_on=False)
    backing = {"facecolor": "white", "edgecolor": "none", "pad": 1}
    end = (max(values), place)
    axes.annotate(caption, end, (6, 0), textcoords="offset points", va="center", bbox=backing)


def failover(results):
    kinds = {"kill": "Leader killed", "pause": "Leader paused for 50 ms"}
    bars = {
        (subject, subject.capitalize()): [
            results.values(subject, f"{kind}s", "missed_per_leader_fault") for kind in kinds
        ]
        for subject in ("tidal", "baseline")
    } | {
        ("etcd", f"etcd, loops: {part}"): [
            results.values("etcd", part, f"missed_per_{kind}") for kind in kinds
        ]
        for part in ETCD_PARTS
    }
    bars = {name: values for name, values in bars.items() if all(values)}
    if not bars:
        return None
    title = "Cycles that a loop misses per leader fault"
    figure, panels = new_figure(title, 1.3 + 0.4 * len(bars), 2, sharex=True, sharey=True)
    for place, ((subject, _), by_kind) in enumerate(bars.items()):
        for axes, values in zip(panels, by_kind):
            draw_bar(axes, -place, values, COLOURS[subject], number(statistics.median(values)))
    for axes, heading in zip(panels, kinds.values()):
        axes.set(title=heading, xmargin=0.15)
        axes.set_yticks(range(0, -len(bars), -1), [label for _, label in bars])
    return figure


def scale(results):
    if not results.of("tidal", "small"):
        return None
    figure, [axes] = new_figure("What a turbine's three controllers cost", 4)
    sizes = set()
    for subject in ("baseline", "tidal", "skeleton"):
        runs = [run for part in DRILLED_SIZES for run in results.of(subject, part)]
        costs = {}
        for figures in (run["figures"] for run in runs if run["figures"]):
            costs.setdefault(figures["turbines"], []).append(1000 * figures["cores_per_turbine"])
        sizes |= costs.keys()
        medians = [statistics.median(values) for values in costs.values()]
        if costs:
            axes.plot(list(costs), medians, color=COLOURS[subject], label=subject.capitalize())
        for size, values in costs.items():
            axes.plot([size] * len(values), values, "o", color=COLOURS[subject], markersize=4)
    axes.set(xscale="log", xlabel="turbines", ylabel="thousandths of a core", ylim=(0, None))
    axes.set_xticks(list(sizes), list(map(str, sizes)))
    axes.minorticks_off()
    axes.legend(frameon=False)
    return figure


def targets(results):
    rows = [row for row in ROWS if row.target > 0 and row.values(results, "tidal")]
    if not rows:
        return None
    figure, [axes] = new_figure("Each figure as a multiple of its target", 1.2 + 0.3 * len(rows))
    for place, row in enumerate(rows):
        values = row.values(results, "tidal")
        median = statistics.median(values)
        colour = COLOURS["tidal"] if median <= row.target else MISSED_COLOUR
        caption = f"{number(median)} against {number(row.target)}"
        draw_bar(axes, -place, [value / row.target for value in values], colour, caption)
    axes.axvline(1, color="black", linewidth=0.8, zorder=0)
    axes.set_xscale("symlog", linthresh=1, linscale=1.5)
    axes.set(xlim=(0, 6 * max(axes.get_xlim()[1], 1)), ymargin=0.01)
    axes.xaxis.set_major_formatter("{x:g}×")
    axes.set_yticks(range(0, -len(rows), -1), [row.label_in(results) for row in rows])
    return figure


def draw(results):
    for plot in (failover, scale, targets):
        if figure := plot(results):
            figure.savefig(results.folder / f"{plot.__name__}.png", dpi=110)
