// Run by ../past_sql_test.go against a past point.
import assert from "node:assert/strict";
import test from "node:test";
import { createClient } from "@libsql/client";

test("a past point is readable and refuses writes", async () => {
  const client = createClient({ url: process.env.DATABASE_URL, authToken: process.env.READ_TOKEN });
  assert.equal((await client.execute("SELECT id FROM notes")).rows[0].id, 7);
  assert.equal((await client.batch(["SELECT bilberry_txid() txid"], "read"))[0].rows[0].txid, 1);
  await assert.rejects(client.execute("DELETE FROM notes"), /read-only/);
  client.close();
});
