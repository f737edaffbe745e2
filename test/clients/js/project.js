// Shared by the ORM tests, which ../javascript_test.go runs against an empty tenant.
import { spawnSync } from "node:child_process";
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import path from "node:path";

/** A temporary copy of an example project. It stays below this directory, where Node.js finds the packages. */
export class Project {
  /** @param {string} templateDirectory */
  constructor(templateDirectory) {
    this.directory = path.resolve(mkdtempSync("project-"));
    cpSync(templateDirectory, this.directory, { recursive: true });
    process.on("exit", () => rmSync(this.directory, { recursive: true }));
  }

  /**
   * @param {string} fileName
   * @param {string} oldText
   * @param {string} newText
   * @returns {void}
   */
  replaceText(fileName, oldText, newText) {
    const filePath = path.join(this.directory, fileName);
    const content = readFileSync(filePath, "utf8");
    if (!content.includes(oldText)) throw new Error(`${fileName} does not contain ${oldText}`);
    writeFileSync(filePath, content.replace(oldText, newText));
  }

  /**
   * @param {string} program the name of an installed package's executable
   * @param {string[]} programArguments
   * @returns {{ status: number | null, stdout: string, output: string }} output also has stderr
   */
  runProgram(program, ...programArguments) {
    const result = spawnSync(path.resolve("node_modules/.bin", program), programArguments, {
      cwd: this.directory,
      encoding: "utf8",
      // CHECKPOINT_DISABLE turns off Prisma's update check.
      env: { ...process.env, CHECKPOINT_DISABLE: "1", NO_COLOR: "1" },
    });
    return { status: result.status, stdout: result.stdout, output: result.stdout + result.stderr };
  }

  /**
   * @param {string} program
   * @param {string[]} programArguments
   * @returns {string} the stdout of a successful run
   */
  requireSuccess(program, ...programArguments) {
    const { status, stdout, output } = this.runProgram(program, ...programArguments);
    if (status !== 0) throw new Error(`${program} ${programArguments.join(" ")} exited with ${status}:\n${output}`);
    return stdout;
  }
}
