# DOCS-17: The stop key is dead in two dialogs

**State:** fixed

**Showed:** In the Lock and Go-to dialogs `Shift+S` typed an S, and the Stop button behind them was
inert.

**Cause:** A field for text needs its capital S, and a modal dialog blocks the page.

**Fix:** Every dialog repeats the page's Stop button, and `Alt+Shift+S` stops from any field.
`Shift+S` still types there, or a reason such as "Seal" would stop a turbine.

**Test:** "stops from a dialog's field for text, in which Shift+S only types" in
`console/test/operating.test.ts`.

**Cost:** none
