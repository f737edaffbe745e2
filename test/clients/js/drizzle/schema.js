import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const users = sqliteTable("users", {
  id: integer().primaryKey(),
  name: text(),
});

export const posts = sqliteTable("posts", {
  id: integer().primaryKey(),
  authorId: integer().references(() => users.id, { onDelete: "cascade" }),
  editorId: integer().references(() => users.id, { onDelete: "set null" }),
});
