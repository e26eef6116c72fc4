//! The spellings of things on the command line.

use std::any::TypeId;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{PathBufValueParser, PossibleValuesParser, TypedValueParser};
use flock::When;
use format::Name;

/// `SITE:FLOCK`, with or without `@SNAPSHOT`.
#[derive(Clone, Debug)]
pub struct Target {
    pub site: Name,
    pub flock: Name,
    pub snapshot: Option<Name>,
}

impl Target {
    /// The route of one of the flock's actions.
    pub fn route(&self, action: &str) -> String {
        format!("/v1/flocks/{}/{action}", self.flock)
    }

    /// The route that describes it.
    pub fn view_route(&self) -> String {
        let query = self.snapshot.as_ref().map(|snapshot| format!("?snapshot={snapshot}"));
        format!("/v1/flocks/{}{}", self.flock, query.unwrap_or_default())
    }

    pub fn snapshot(&self) -> Option<String> {
        self.snapshot.as_ref().map(ToString::to_string)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.site, self.flock)?;
        self.snapshot.iter().try_for_each(|snapshot| write!(f, "@{snapshot}"))
    }
}

fn name(text: &str) -> Result<Name, String> {
    Name::new(text).map_err(|error| error.to_string())
}

pub fn when() -> impl TypedValueParser<Value = When> {
    PossibleValuesParser::new(["ready", "complete"])
        .map(|when| if when == "ready" { When::Ready } else { When::Complete })
}

/// Also takes `west:`, as Incus spells a site.
pub fn site(text: &str) -> Result<Name, String> {
    name(text.strip_suffix(':').unwrap_or(text))
}

pub fn target(text: &str) -> Result<Target, String> {
    let (site, rest) = text.split_once(':').ok_or("name the site too, as in east:shop")?;
    let (flock, snapshot) = rest.split_once('@').map_or((rest, None), |(a, b)| (a, Some(b)));
    Ok(Target { site: name(site)?, flock: name(flock)?, snapshot: snapshot.map(name).transpose()? })
}

pub fn flock(text: &str) -> Result<Target, String> {
    let whole = Some(target(text)?).filter(|target| target.snapshot.is_none());
    whole.ok_or("this command takes a whole flock, so leave out @SNAPSHOT".into())
}

pub fn snapshot(text: &str) -> Result<Target, String> {
    let one = Some(target(text)?).filter(|target| target.snapshot.is_some());
    one.ok_or("name a snapshot, as in east:shop@monday".into())
}

pub fn site_or_flock(text: &str) -> Result<(Name, Option<Target>), String> {
    site(text).map(|site| (site, None)).or_else(|_| target(text).map(|t| (t.site.clone(), Some(t))))
}

/// Has every path that a command takes refuse a URL, which would else name a folder such as `s3:`.
pub fn with_local_paths(command: clap::Command) -> clap::Command {
    let check = |arg: clap::Arg| match arg.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
        true => arg.value_parser(PathBufValueParser::new().try_map(local_path)),
        false => arg,
    };
    command.mut_args(check).mut_subcommands(with_local_paths)
}

fn local_path(path: PathBuf) -> Result<PathBuf, &'static str> {
    match is_remote(&path.to_string_lossy()) {
        true => {
            Err("this takes a path on this machine, not a URL; use a local or mounted folder, \
             or start with ./ if that is the name of one")
        }
        false => Ok(path),
    }
}

/// Whether it starts with a scheme or a host, as `s3:bucket` does. A time of day in a name is neither.
fn is_remote(path: &str) -> bool {
    let Some((before, after)) = path.split_once(':') else { return false };
    let are_digits =
        |two: Option<&[u8; 2]>| two.is_some_and(|it| it.iter().all(u8::is_ascii_digit));
    let is_time =
        are_digits(before.as_bytes().last_chunk()) && are_digits(after.as_bytes().first_chunk());
    !before.contains('/') && !is_time
}

/// Seconds, or a length with units such as `2m` or `1h 30m`.
pub fn duration(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("M could mean minutes or months; write 10m or 10months".into());
    }
    let parsed = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => humantime::parse_duration(text).ok(),
    };
    let sane = parsed.filter(|duration| duration.as_secs() <= u32::MAX.into());
    sane.ok_or("write a time as 90, 90s or 5m".into())
}

/// A value beside the text that it was read from.
#[derive(Clone)]
pub struct Typed<T> {
    pub value: T,
    pub text: String,
}

pub fn typed<T, E>(
    parse: fn(&str) -> Result<T, E>,
) -> impl Fn(&str) -> Result<Typed<T>, E> + Clone {
    move |text| Ok(Typed { value: parse(text)?, text: text.into() })
}

/// Bytes, or a size with a unit as in a flock file.
pub fn size(text: &str) -> Result<u64, &'static str> {
    if text.trim_start().starts_with(['+', '-']) {
        return Err("give the whole size, with no sign");
    }
    let with_unit = |_| serde_json::from_value(text.into()).map(|image::Size(bytes)| bytes);
    text.parse().or_else(with_unit).map_err(|_| "give a size such as 512MiB or 2GiB")
}
