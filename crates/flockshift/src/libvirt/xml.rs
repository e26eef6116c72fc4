//! Edits to an XML document, placed by a parser. The rest of its text stays as it was written.

use std::ops::Range;

use roxmltree::Node;

pub struct Edits<'a> {
    text: &'a str,
    /// In the order in which they were made. No two overlap.
    changes: Vec<(Range<usize>, String)>,
}

impl<'a> Edits<'a> {
    /// Each node that is given to it must have been parsed from `text`.
    pub fn of(text: &'a str) -> Self {
        Self { text, changes: Vec::new() }
    }

    pub fn replace(&mut self, range: Range<usize>, new: impl Into<String>) {
        self.changes.push((range, new.into()));
    }

    /// Adds `xml` after the element's children. Call it only once for an element.
    pub fn append(&mut self, element: Node, xml: &str) {
        let (written, end) = (&self.text[element.range()], element.range().end);
        match written.rfind("</").filter(|_| !written.ends_with("/>")) {
            Some(end_tag) => {
                let at = element.range().start + end_tag;
                self.replace(at..at, xml);
            }
            None => self.replace(end - 2..end, format!(">{xml}</{}>", self.written_name(element))),
        }
    }

    pub fn set_attribute(&mut self, element: Node, name: &str, value: &str) {
        let after_name = element.range().start + 1 + self.written_name(element).len();
        let old = element.attribute_node(name).map(|attribute| attribute.range());
        self.replace(old.unwrap_or(after_name..after_name), format!(" {name}='{}'", escape(value)));
    }

    pub fn apply(mut self) -> String {
        self.changes.sort_by_key(|(range, _)| range.start);
        let mut text = self.text.to_owned();
        for (range, new) in self.changes.into_iter().rev() {
            text.replace_range(range, &new);
        }
        text
    }

    /// With its prefix.
    fn written_name(&self, element: Node) -> &'a str {
        let mut words =
            self.text[element.range().start + 1..].split(['/', '>', ' ', '\t', '\r', '\n']);
        words.next().unwrap_or_default()
    }
}

/// The child elements of that name, which have no namespace.
pub fn children<'a, 'b>(parent: Node<'a, 'b>, name: &str) -> impl Iterator<Item = Node<'a, 'b>> {
    parent.children().filter(move |it| it.has_tag_name(name) && it.tag_name().namespace().is_none())
}

pub fn child<'a, 'b>(parent: Node<'a, 'b>, name: &str) -> Option<Node<'a, 'b>> {
    children(parent, name).next()
}

/// For text, and for attributes in either kind of quotes.
pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('\'', "&apos;").replace('"', "&quot;")
}
