import js from "@eslint/js";

export default [
  js.configs.recommended,
  // tsc knows the browser's globals, and reports any other undefined name.
  { files: ["night.js"], languageOptions: { sourceType: "script" }, rules: { "no-undef": "off" } },
  { files: ["night.test.mjs"], rules: { "no-undef": "off" } },
];
