"""The look that all of the project's plots share. It needs matplotlib: `pip install matplotlib`."""

import sys

import matplotlib

matplotlib.use("svg")

from matplotlib import pyplot  # noqa: E402

# Okabe and Ito's colours, which stay distinct under colour blindness.
COLOURS = ["#0072b2", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#56b4e9", "#555555"]

matplotlib.rcParams.update(
    {
        "axes.grid": True,
        "axes.prop_cycle": matplotlib.cycler(color=COLOURS),
        "axes.spines.right": False,
        "axes.spines.top": False,
        "axes.titlelocation": "left",
        "axes.titleweight": "bold",
        "grid.color": "#e3e3e3",
        "legend.frameon": False,
        # Text stays text, and the same data always gives the same file.
        "svg.fonttype": "none",
        "svg.hashsalt": "tidewater",
    }
)


def panels(count=1):
    """A figure, and a list of its axes, which stand side by side."""
    figure, axes = pyplot.subplots(1, count, figsize=(10, 4), layout="constrained", squeeze=False)
    return figure, list(axes[0])


def save(figure, destination=sys.stdout):
    """Writes the figure as SVG, to a path or an open file."""
    figure.savefig(destination, format="svg", metadata={"Date": None})
