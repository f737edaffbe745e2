// Run by ../javascript_test.go against an empty tenant.
import assert from "node:assert/strict";
import test from "node:test";
import { createClient } from "@libsql/client";

const url = process.env.DATABASE_URL;
const client = createClient({ url, authToken: process.env.WRITE_TOKEN, intMode: "bigint" });
test.after(() => client.close());

async function queryValue(sql, args = []) {
  return (await client.execute({ sql, args })).rows[0][0];
}

async function resetTable() {
  await client.executeMultiple(`PRAGMA journal_mode=WAL; PRAGMA foreign_keys=ON;
    DROP TABLE IF EXISTS items; CREATE TABLE items(id INTEGER PRIMARY KEY)`);
}

test("values round-trip", async () => {
  for (const value of [null, 2n ** 63n - 1n, 0.1, "", "blåbær \u{1fad0}\n", new Uint8Array([0, 255]).buffer]) {
    assert.deepEqual(await queryValue("SELECT :value", { value }), value);
  }
  assert.equal(await queryValue("SELECT 1e999"), Infinity);
});

test("a batch is atomic and takes one txid", async () => {
  await resetTable();
  const initialTxid = await queryValue("SELECT bilberry_txid()");
  const insert = "INSERT INTO items VALUES (1)";
  await assert.rejects(client.batch([insert, insert], "write"), { code: "SQLITE_CONSTRAINT" });
  const results = await client.batch([insert, "INSERT INTO items VALUES (NULL) RETURNING id"], "write");
  assert.equal(results[1].rows[0].id, 2n);
  assert.equal(results[1].lastInsertRowid, 2n);
  assert.equal(await queryValue("SELECT bilberry_txid()"), initialTxid + 1n);
});

test("an interactive transaction is isolated, beyond the driver's statement cache", async () => {
  await resetTable();
  const transaction = await client.transaction("write");
  for (let id = 1; id <= 40; id++) {
    await transaction.execute(`INSERT INTO items VALUES (${id})`);
  }
  await transaction.batch(["SAVEPOINT nested", "DELETE FROM items", "ROLLBACK TO nested"]);
  assert.equal(await queryValue("SELECT count(*) FROM items"), 0n);
  await transaction.commit();
  assert.equal(await queryValue("SELECT count(*) FROM items"), 40n);
});

test("read mode and read-only tokens refuse writes", async () => {
  await resetTable();
  const reader = createClient({ url, authToken: process.env.READ_TOKEN });
  test.after(() => reader.close());
  assert.deepEqual((await reader.execute("SELECT * FROM items")).rows, []);
  await assert.rejects(reader.execute("DROP TABLE items"), { code: "SQLITE_READONLY" });
  await assert.rejects(client.batch(["DROP TABLE items"], "read"), { code: "SQLITE_READONLY" });
});

test("an invalid token gives the server's error code", async () => {
  await assert.rejects(createClient({ url, authToken: "invalid" }).execute("SELECT 1"), { code: "unauthorized" });
});
