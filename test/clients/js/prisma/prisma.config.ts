import { PrismaLibSQL } from "@prisma/adapter-libsql";
import { defineConfig } from "prisma/config";

export default defineConfig({
  experimental: { adapter: true },
  engine: "js",
  schema: "schema.prisma",
  adapter: async (): Promise<PrismaLibSQL> =>
    new PrismaLibSQL({ url: process.env.DATABASE_URL!, authToken: process.env.WRITE_TOKEN }),
});
