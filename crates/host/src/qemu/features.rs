//! The features of a guest's processor, in a form that releases of QEMU agree on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// HT and CMP_LEGACY, by CPUID leaf and register. QEMU derives them from the count of CPUs. Every
/// release shows them to the guest, but only later ones list them.
const OF_TOPOLOGY: [(u64, &str, u64); 2] = [(1, "EDX", 1 << 28), (0x8000_0001, "ECX", 1 << 1)];

/// The bits of each CPUID word that has any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Features(BTreeMap<String, u64>);

impl Features {
    /// From a CPU's `feature-words` property.
    pub fn of(words: &Value) -> Self {
        let read = |word: &Value| {
            let (leaf, register) = (&word["cpuid-input-eax"], word["cpuid-register"].as_str()?);
            let derived = OF_TOPOLOGY.iter().filter(|it| *leaf == it.0 && register == it.1);
            let bits = derived.fold(word["features"].as_u64()?, |bits, it| bits & !it.2);
            (bits != 0).then(|| (format!("{leaf}/{}/{register}", word["cpuid-input-ecx"]), bits))
        };
        Self(words.as_array().into_iter().flatten().filter_map(read).collect())
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|(word, bits)| self.0.get(word).is_some_and(|own| bits & !own == 0))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn edx(bits: u64) -> Features {
        Features::of(&json!([{"cpuid-input-eax": 1, "cpuid-register": "EDX", "features": bits}]))
    }

    #[test]
    fn only_the_topologys_bits_are_left_out() {
        assert_eq!(edx(0b11 | 1 << 28), edx(0b11));
        assert_ne!(edx(0b11), edx(0b01));
        assert!(edx(0b11).includes(&edx(0b01)));
        assert!(!edx(0b101).includes(&edx(0b11)) && !edx(0).includes(&edx(1)));
    }
}
