/** `length` whole numbers in a row. */
export const upTo = (length: number, first = 0) => Array.from({ length }, (_, n) => first + n);
