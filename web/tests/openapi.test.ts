import { compileErrors, validate } from "@readme/openapi-parser";
import { compile } from "json-schema-to-typescript";
import { format } from "prettier";
import { expect, test } from "vitest";
import { lonePeer } from "./support/fleet";

async function description(): Promise<string> {
  const peer = await lonePeer();
  const answer = await fetch(`${peer.url}/v1/openapi.json`, { headers: { authorization: `Bearer ${peer.token}` } });
  return answer.text();
}

test("a stock validator accepts the OpenAPI document", async () => {
  const document = JSON.parse(await description());
  const result = await validate(structuredClone(document));
  expect(result.valid ? "" : compileErrors(result)).toBe("");
  expect(document.paths["/v1/search"].get.parameters[0]).toMatchObject({ name: "q", in: "query" });

  const operations = Object.values<object>(document.paths).flatMap((path) => Object.values(path));
  const names = operations.map((operation) => operation.operationId);
  expect(names).toEqual([...new Set(names)]);
});

/** Spells tuples as the generator reads them, and says that the peer writes null where it has no value. */
function forGenerator(key: string, schema: any) {
  // With a description of its own, a reference would become a second copy of its type.
  if (key === "description" && typeof schema === "string") return undefined;
  if (schema?.prefixItems) return { type: "array", items: schema.prefixItems, minItems: schema.prefixItems.length };
  if (schema?.type !== "object" || !schema.properties) return schema;
  const nullable = Object.keys(schema.properties).filter((name) => {
    const { type, oneOf = [] } = schema.properties[name];
    return [type, ...oneOf.map((choice: any) => choice.type)].flat().includes("null");
  });
  return { ...schema, required: [...(schema.required ?? []), ...nullable] };
}

test("the page's types are those of the OpenAPI document; `make api-types` writes them", async () => {
  const text = (await description()).replaceAll("#/components/schemas/", "#/definitions/");
  const definitions = JSON.parse(text, forGenerator).components.schemas;
  const types = await compile({ type: "object", definitions }, "Schemas", {
    bannerComment: "// Generated from the peer's OpenAPI document by `make api-types`. Do not edit.",
    unreachableDefinitions: true,
    additionalProperties: false,
    format: false,
  });
  const withoutNotes = types.replaceAll(/\/\*\*.*?\*\//gs, "").replace(/export interface Schemas \{\s*\}/, "");
  await expect(await format(withoutNotes, { parser: "typescript", printWidth: 120 })).toMatchFileSnapshot(
    "../src/peer/schema.ts",
  );
});
