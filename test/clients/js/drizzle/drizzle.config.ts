import { defineConfig } from "drizzle-kit";

export default defineConfig({
  dialect: "sqlite",
  schema: "./schema.js",
  out: "./migrations",
  dbCredentials: { url: `${process.env.DATABASE_URL}?authToken=${process.env.WRITE_TOKEN}` },
});
