// The tests are consecutive steps of one project. It uses Prisma's WebAssembly engines, so nothing is downloaded.
import assert from "node:assert/strict";
import { copyFileSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import test from "node:test";
import { PrismaLibSQL } from "@prisma/adapter-libsql";
import { Project } from "./project.js";

const project = new Project("prisma");
project.requireSuccess("prisma", "generate");
const { PrismaClient } = await import(path.join(project.directory, "generated/index.js"));
const prisma = new PrismaClient({
  adapter: new PrismaLibSQL({ url: process.env.DATABASE_URL, authToken: process.env.WRITE_TOKEN }),
});

function deployMigration(name, ...sourceArguments) {
  const script = project.requireSuccess("prisma", "migrate", "diff", ...sourceArguments, "--to-schema-datamodel", "schema.prisma", "--script");
  mkdirSync(path.join(project.directory, "migrations", name), { recursive: true });
  writeFileSync(path.join(project.directory, "migrations", name, "migration.sql"), script);
  project.requireSuccess("prisma", "migrate", "deploy");
  return script;
}

async function requireAllRows() {
  assert.deepEqual(await prisma.user.findMany({ include: { posts: true } }), [
    { id: 1, name: "Ada", posts: [{ id: 1, authorId: 1 }, { id: 2, authorId: 1 }] },
  ]);
}

async function isNameRequired() {
  const [column] = await prisma.$queryRaw`SELECT "notnull" FROM pragma_table_info('User') WHERE name = 'name'`;
  return Number(column.notnull) === 1;
}

test("migrate deploy creates the tables", async () => {
  deployMigration("1_create", "--from-empty");
  await prisma.user.create({ data: { id: 1, name: "Ada", posts: { create: [{ id: 1 }, { id: 2 }] } } });
  await requireAllRows();
});

test("migrate deploy rebuilds the parent table and keeps every row", async () => {
  copyFileSync(path.join(project.directory, "schema.prisma"), path.join(project.directory, "previous.prisma"));
  project.replaceText("schema.prisma", "name  String?", "name  String");
  assert.match(deployMigration("2_require_name", "--from-schema-datamodel", "previous.prisma"), /DROP TABLE "User"/);
  assert.equal(await isNameRequired(), true);
  await requireAllRows();
});

test("db push rebuilds the parent table and keeps every row", async () => {
  project.replaceText("schema.prisma", "name  String", "name  String?");
  project.requireSuccess("prisma", "db", "push", "--skip-generate");
  assert.equal(await isNameRequired(), false);
  await requireAllRows();
});

test("foreign keys still cascade", async () => {
  await prisma.user.delete({ where: { id: 1 } });
  assert.equal(await prisma.post.count(), 0);
});

test("db push removes a referenced model only after its relation", async () => {
  await prisma.user.create({ data: { id: 1, name: "Ada", posts: { create: [{ id: 1 }] } } });
  const push = ["prisma", "db", "push", "--skip-generate", "--accept-data-loss"];
  const withoutRelation = readFileSync(path.join(project.directory, "schema.prisma"), "utf8")
    .replace(/^ +(posts|author) .*\n/gm, "");
  const withoutModel = withoutRelation.replace(/model User \{[^}]*\}/, "");
  writeFileSync(path.join(project.directory, "schema.prisma"), withoutModel);
  assert.match(project.runProgram(...push).output, /remove that foreign key/);
  assert.equal(await prisma.user.count(), 1);
  for (const schema of [withoutRelation, withoutModel]) {
    writeFileSync(path.join(project.directory, "schema.prisma"), schema);
    project.requireSuccess(...push);
  }
  assert.deepEqual(await prisma.$queryRaw`SELECT name FROM sqlite_schema WHERE name = 'User'`, []);
  assert.equal(await prisma.post.count(), 1);
});
