import js from "@eslint/js";

export default [
  { ignores: ["vendor"] },
  js.configs.recommended,
  // tsc knows the globals, and reports any other undefined name.
  { rules: { "no-undef": "off", "no-unused-vars": ["error", { argsIgnorePattern: "^_+$" }], eqeqeq: "error" } },
  {
    // Names and messages come from customers, and must stay text.
    files: ["page/*.js"],
    rules: { "no-restricted-syntax": ["error", "Identifier[name=/innerHTML|outerHTML|insertAdjacentHTML/i]", "TemplateElement[value.raw=/innerHTML/i]"] },
  },
];
