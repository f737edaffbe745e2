// With version 3, the driver selects Protobuf over HTTP and over WebSocket.
import assert from "node:assert/strict";
import test from "node:test";
import { BatchCond, openHttp, openWs } from "@libsql/hrana-client";

const { DATABASE_URL: url, WRITE_TOKEN: token } = process.env;
const fetchProtobuf = (request) => {
  assert.match(request.url, /v3-protobuf/);
  return fetch(request);
};
const client = url.startsWith("ws") ? openWs(url, token, 3) : openHttp(url, token, fetchProtobuf, undefined, 3);
client.intMode = "bigint";
assert.equal(await client.getVersion(), 3);
const stream = client.openStream();
test.after(() => client.close());

test("every type of value returns unchanged", async () => {
  const blob = new Uint8Array(300_000).map((_, index) => index).buffer;
  for (const value of [null, 0n, -(2n ** 63n), 0.5, "", "é".repeat(100_000), new ArrayBuffer(0), blob]) {
    assert.deepEqual((await stream.queryValue(["SELECT :value", { value }])).value, value);
  }
  assert.equal((await stream.queryValue("SELECT CAST(x'61ff' AS TEXT)")).value, "a\uFFFD");
});

test("scripts, descriptions and stored SQL work", async () => {
  await stream.sequence("DROP TABLE IF EXISTS notes; CREATE TABLE notes(id INTEGER PRIMARY KEY)");
  const insert = (url.startsWith("ws") ? client : stream).storeSql("INSERT INTO notes VALUES (?)");
  const result = await stream.run([insert, [41n]]);
  assert.deepEqual([result.affectedRowCount, result.lastInsertRowid], [1, 41n]);
  assert.deepEqual(await stream.describe("SELECT id FROM notes WHERE id IN (?, :other)"), {
    paramNames: [undefined, ":other"],
    columns: [{ name: "id", decltype: "INTEGER" }],
    isExplain: false,
    isReadonly: true,
  });
  assert.equal(await stream.getAutocommit(), true);
  await assert.rejects(stream.run([insert, [41n]]), { code: "SQLITE_CONSTRAINT" });
});

for (const [useCursor, id] of [[false, 42n], [true, 43n]]) {
  test(`a batch reports each step, with useCursor ${useCursor}`, async () => {
    const batch = stream.batch(useCursor);
    const series = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 20000)";
    const failing = batch.step();
    const results = Promise.allSettled([
      failing.query(`${series} SELECT iif(n < 20000, n, json('{')) FROM s`),
      batch.step().condition(BatchCond.ok(failing)).query("SELECT 1"),
      batch.step().condition(BatchCond.and(batch, [BatchCond.error(failing), BatchCond.isAutocommit(batch)]))
        .query(`${series} SELECT n FROM s`),
      batch.step().run("INSERT INTO notes DEFAULT VALUES"),
    ]);
    await batch.execute();
    const [failed, skipped, selected, inserted] = await results;
    assert.equal(failed.reason.code, "SQLITE_ERROR");
    assert.deepEqual(skipped, { status: "fulfilled", value: undefined });
    assert.equal(selected.value.rows.at(-1).n, 20000n);
    assert.equal(inserted.value.lastInsertRowid, id);
  });
}
