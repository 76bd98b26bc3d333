// The list of keyboard shortcuts.
import { show } from "../parts/prompts";

const shortcuts = {
  Anywhere: [
    ["1 to 7", "Go to a page"],
    ["G", "Go to a turbine by its number"],
    ["Tab", "Next control"],
    ["Esc", "Cancel, or back to the grid"],
    ["?", "This list"],
  ],
  "In the grid": [
    ["← ↑ ↓ →", "Select a neighbour"],
    ["Shift+→", "Extend the selection"],
    ["Ctrl+→", "Move without selecting"],
    ["Space", "Add or remove one"],
    ["Ctrl+A", "Select the whole array"],
    ["Enter", "Open the turbine"],
  ],
  "For the turbines chosen": [
    ["Shift+S", "Stop, at once and unasked"],
    ["P", "Power limit"],
    ["V", "Speed limit"],
    ["U", "Run, after a stop by order"],
    ["R", "Restart, after a safe stop"],
  ],
  "On other pages": [
    ["[ ]", "Previous or next turbine"],
    ["A", "Acknowledge the first alarm"],
    ["/", "Search"],
  ],
} as const;

export function showHelp() {
  show(
    "Keys",
    <div class="help">
      {Object.entries(shortcuts).map(([group, keys]) => (
        <section>
          <h3>{group}</h3>
          <dl class="facts">
            {keys.map(([key, meaning]) => (
              <>
                <dt>
                  <kbd>{key}</kbd>
                </dt>
                <dd>{meaning}</dd>
              </>
            ))}
          </dl>
        </section>
      ))}
    </div>,
  );
}
