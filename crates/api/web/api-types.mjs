// Writes the API's schemas as TypeScript types, so that tsc checks the page against what the site really sends.
import fs from "node:fs";

const { schemas } = JSON.parse(fs.readFileSync("../../../docs/openapi.json", "utf8")).components;

/** @param {any} schema @returns {string} */
function type(schema) {
  if (schema.$ref) return schema.$ref.split("/").at(-1);
  if (schema.enum) return schema.enum.map((/** @type {unknown} */ it) => JSON.stringify(it)).join(" | ");
  if (schema.oneOf) return `(${schema.oneOf.map(type).join(" | ")})`;
  if (schema.allOf) return `(${schema.allOf.map(type).join(" & ")})`;
  if (Array.isArray(schema.type)) return type({ oneOf: schema.type.map((/** @type {string} */ it) => ({ ...schema, type: it })) });
  if (schema.type === "array") return `Array<${type(schema.items ?? {})}>`;
  if (schema.type === "integer") return "number";
  if (schema.type !== "object") return schema.type ?? "unknown";
  if (!schema.properties) return `Record<string, ${type(schema.additionalProperties ?? {})}>`;
  const fields = Object.entries(schema.properties).map(([name, it]) => `"${name}"${schema.required?.includes(name) ? "" : "?"}: ${type(it)}`);
  return `{ ${fields.join("; ")} }`;
}

const types = Object.entries(schemas).map(([name, schema]) => `  type ${name} = ${type(schema)};\n`);
fs.writeFileSync("api.d.ts", `declare namespace Api {\n${types.join("")}}\n`);
