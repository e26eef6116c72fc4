//! Keeps a message readable, however many flocks or nodes it names.

const NAMES_SHOWN: usize = 4;
const BYTES_MAX: usize = 1000;

/// Cuts each long list of names down to its first few and a count.
pub fn shorten(text: &str) -> String {
    let (mut words, mut run) = (Vec::new(), Vec::new());
    for word in text.split(' ') {
        run.push(word);
        if word.ends_with(',') {
            continue;
        }
        if run.len() > NAMES_SHOWN + 1 {
            let stop = &word[word.trim_end_matches([':', ';', '.']).len()..];
            let (shown, more) = (run[..NAMES_SHOWN].join(" "), run.len() - NAMES_SHOWN);
            words.push(format!("{} and {more} more{stop}", shown.trim_end_matches(',')));
        } else {
            words.push(run.join(" "));
        }
        run.clear();
    }
    words.extend(run.into_iter().map(Into::into));
    let text = words.join(" ");
    match text.len() > BYTES_MAX {
        true => format!("{}…", &text[..text.floor_char_boundary(BYTES_MAX)]),
        false => text,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_lists_are_cut() {
        let names = Vec::from_iter((0..101).map(|n| format!("p/f{n}"))).join(", ");
        let short = "p/f0, p/f1, p/f2, p/f3 and 97 more";
        assert_eq!(shorten(&format!("{names}: late; see")), format!("{short}: late; see"));
        assert_eq!(
            shorten(&format!("h: down, with VMs of {names}; start it, or wait")),
            format!("h: down, with VMs of {short}; start it, or wait")
        );
        for text in ["a, b, c, d, e: down", "ends,", ""] {
            assert_eq!(shorten(text), text);
        }
        assert_eq!(shorten(&"€".repeat(999)), "€".repeat(333) + "…");
    }
}
