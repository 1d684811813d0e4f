// IndexedDB, as promises. Each of the page's databases has one table, whose rows have a `key`.

export async function openDatabase(name: string, table: string): Promise<IDBDatabase> {
  const opening = indexedDB.open(name);
  opening.onupgradeneeded = () => opening.result.createObjectStore(table, { keyPath: "key" });
  const database = await resultOf(opening);
  // Or deleting it would wait for this tab, and every later opening would wait for that.
  database.onversionchange = () => database.close();
  return database;
}

export function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** Commits at once, or a tab that is frozen now would hold up the others. */
export function commit(transaction: IDBTransaction): Promise<unknown> {
  return new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(transaction.error);
    transaction.commit();
  });
}
