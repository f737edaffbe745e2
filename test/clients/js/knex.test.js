// The tests are consecutive steps on one tenant. Knex rebuilds a table to drop or alter a column.
import assert from "node:assert/strict";
import test from "node:test";
import { connectKnex } from "./knex_client.js";

const knex = connectKnex();
test.after(() => knex.destroy());

const expectedPosts = [{ id: 1, authorId: 1, editorId: 2 }, { id: 2, authorId: 2, editorId: 1 }];

test("the schema builder creates the tables", async () => {
  await knex.schema.createTable("users", (table) => {
    table.increments("id");
    table.string("name");
    table.string("email");
  });
  await knex.schema.createTable("posts", (table) => {
    table.increments("id");
    table.integer("authorId").references("users.id").onDelete("CASCADE");
    table.integer("editorId").references("users.id").onDelete("SET NULL");
  });
  await knex("users").insert([{ id: 1, name: "Ada" }, { id: 2, name: "Grace" }]);
  await knex("posts").insert(expectedPosts);
});

test("dropColumn on the parent table keeps every row", async () => {
  await knex.schema.alterTable("users", (table) => table.dropColumn("email"));
  assert.deepEqual(await knex("users"), [{ id: 1, name: "Ada" }, { id: 2, name: "Grace" }]);
  assert.deepEqual(await knex("posts"), expectedPosts);
});

test("dropColumn in a migration, which has a transaction, keeps every row", async () => {
  const migration = {
    up: (transaction) => transaction.schema.alterTable("users", (table) => table.dropColumn("name")),
    down: () => {},
  };
  await knex.migrate.latest({
    migrationSource: {
      getMigrations: async () => ["drop_name"],
      getMigrationName: (name) => name,
      getMigration: async () => migration,
    },
  });
  assert.deepEqual(await knex("users"), [{ id: 1 }, { id: 2 }]);
  assert.deepEqual(await knex("posts"), expectedPosts);
});

test("foreign keys still cascade", async () => {
  await knex("users").where({ id: 1 }).delete();
  assert.deepEqual(await knex("posts"), [{ id: 2, authorId: 2, editorId: null }]);
});
