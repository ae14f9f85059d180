// Browsers may refuse storage. The pages then work as before, but remember nothing.

function guarded(name) {
  const attempt = (use) => {
    try {
      return use(window[name]);
    } catch {
      return null;
    }
  };
  return {
    get: (key) => attempt((storage) => JSON.parse(storage.getItem(`kestrel:${key}`))),
    set: (key, value) => attempt((storage) => storage.setItem(`kestrel:${key}`, JSON.stringify(value))),
    remove: (key) => attempt((storage) => storage.removeItem(`kestrel:${key}`)),
  };
}

export const tabStorage = guarded("sessionStorage");
export const browserStorage = guarded("localStorage");
