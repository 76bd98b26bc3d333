// What the console's modules read of their page as they load. Import those only afterwards.
Object.assign(globalThis, {
  location: { origin: "http://localhost" },
  sessionStorage: { getItem: () => null, removeItem: () => {} },
});
export {};
