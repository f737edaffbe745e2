// The tests are consecutive steps of one project.
import assert from "node:assert/strict";
import test from "node:test";
import { createClient } from "@libsql/client";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { posts, users } from "./drizzle/schema.js";
import { Project } from "./project.js";

const client = createClient({ url: process.env.DATABASE_URL, authToken: process.env.WRITE_TOKEN });
const database = drizzle(client);
const project = new Project("drizzle");
const expectedUsers = [{ id: 1, name: "Ada" }, { id: 2, name: "Grace" }];
const expectedPosts = [{ id: 1, authorId: 1, editorId: 2 }, { id: 2, authorId: 2, editorId: 1 }];

async function requireAllRows() {
  assert.deepEqual(await database.select().from(users), expectedUsers);
  assert.deepEqual(await database.select().from(posts), expectedPosts);
}

async function isNameRequired() {
  return (await client.execute(`SELECT "notnull" FROM pragma_table_info('users') WHERE name = 'name'`)).rows[0][0] === 1;
}

test("generate and migrate create the tables", async () => {
  project.requireSuccess("drizzle-kit", "generate");
  project.requireSuccess("drizzle-kit", "migrate");
  await database.insert(users).values(expectedUsers);
  await database.insert(posts).values(expectedPosts);
  project.replaceText("schema.js", "name: text()", "name: text().notNull()");
});

test("push with the turso dialect explains ALTER COLUMN", async () => {
  project.replaceText("drizzle.config.ts", '"sqlite"', '"turso"');
  const { output } = project.runProgram("drizzle-kit", "push", "--force"); // exits with 0 after any SQL error
  project.replaceText("drizzle.config.ts", '"turso"', '"sqlite"');
  assert.match(output, /Rebuild the table instead/);
  assert.doesNotMatch(output, /Changes applied/);
  await requireAllRows();
});

test("generate and migrate rebuild the parent table and keep every row", async () => {
  project.requireSuccess("drizzle-kit", "generate");
  project.requireSuccess("drizzle-kit", "migrate");
  assert.equal(await isNameRequired(), true);
  await requireAllRows();
});

test("push rebuilds the parent table and keeps every row", async () => {
  project.replaceText("schema.js", "name: text().notNull()", "name: text()");
  project.requireSuccess("drizzle-kit", "push", "--force");
  assert.equal(await isNameRequired(), false);
  await requireAllRows();
});

test("foreign keys still cascade", async () => {
  await database.delete(users).where(eq(users.id, 1));
  assert.deepEqual(await database.select().from(posts), [{ id: 2, authorId: 2, editorId: null }]);
});
