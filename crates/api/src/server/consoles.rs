//! A VM's serial console. Opening one is audited, and gives the ticket that reading and typing need. An
//! entry for each key would cost a commit, and soon use up a project's share of the log.

use axum::Extension;
use axum::extract::State;
use flock::Console;
use format::Name;
use host::console::Typed;
use jiff::Timestamp;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Json, Path, Reply};
use super::signer::Signer;
use crate::console::{
    ConsoleOpened, ConsoleOutput, ConsoleRead, ConsoleRequest, ConsoleWrite, ConsoleWritten,
};
use crate::{Code, Problem, Role};

const TICKET_LIFE_S: i64 = 24 * 3600;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(open_console))
}

/// Only their refusals are audited.
pub fn ticketed_routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(read_console)).routes(routes!(write_console))
}

async fn ticket(
    api: &Api,
    caller: &Caller,
    [flock, vm]: [&Name; 2],
    until_s: i64,
) -> Result<String, Problem> {
    let terms = ("console", &caller.token.key, caller.project(Role::Operator)?, flock, vm, until_s);
    Ok(format!("{until_s}.{}", hex::encode(Signer::of(api).await?.seal(&terms))))
}

async fn admit<'a>(
    api: &'a Api,
    caller: &Caller,
    [flock, vm]: [&'a Name; 2],
    given: &str,
) -> Result<Console<'a>, Problem> {
    let until_s = given.split('.').next().and_then(|it| it.parse().ok()).unwrap_or(0);
    let expected = ticket(api, caller, [flock, vm], until_s).await?;
    // Hashes are compared in constant time.
    if blake3::hash(expected.as_bytes()) != blake3::hash(given.as_bytes())
        || until_s < Timestamp::now().as_second()
    {
        let cause = "the ticket is over a day old, or is not for this console; open it again";
        return Err(Code::Forbidden.because(cause));
    }
    Ok(Console::new(&api.flocks, &caller.project(Role::Operator)?, flock, vm))
}

/// Opens a VM's serial console.
#[utoipa::path(post, path = "/v1/flocks/{flock}/console", tag = "consoles",
    params(("flock" = String, Path), Scope), request_body = ConsoleRequest,
    responses((status = OK, body = ConsoleOpened)))]
async fn open_console(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Json(ConsoleRequest { vm }): Json<ConsoleRequest>,
) -> Reply<ConsoleOpened> {
    Console::new(&api.flocks, &caller.project(Role::Operator)?, &flock, &vm).require().await?;
    let until_s = Timestamp::now().as_second() + TICKET_LIFE_S;
    Ok(ConsoleOpened { ticket: ticket(&api, &caller, [&flock, &vm], until_s).await? }.into())
}

/// Gives what the guest has printed, and waits about a second if that is nothing.
#[utoipa::path(post, path = "/v1/flocks/{flock}/console/read", tag = "consoles",
    params(("flock" = String, Path), Scope), request_body = ConsoleRead,
    responses((status = OK, body = ConsoleOutput)))]
async fn read_console(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Json(ConsoleRead { vm, ticket, cursor }): Json<ConsoleRead>,
) -> Reply<ConsoleOutput> {
    let console = admit(&api, &caller, [&flock, &vm], &ticket).await?;
    let printed = console.read(cursor.map(|text| text.parse()).transpose()?).await?;
    let (cursor, moved_to) =
        (printed.cursor.to_string(), printed.moved_to.map(|it| it.to_string()));
    Ok(ConsoleOutput { data: printed.bytes, cursor, moved_to, skipped: printed.has_skipped }.into())
}

/// Types at the guest's console.
#[utoipa::path(post, path = "/v1/flocks/{flock}/console/write", tag = "consoles",
    params(("flock" = String, Path), Scope), request_body = ConsoleWrite,
    responses((status = OK, body = ConsoleWritten)))]
async fn write_console(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Json(ConsoleWrite { vm, ticket, data, write_id }): Json<ConsoleWrite>,
) -> Reply<ConsoleWritten> {
    let console = admit(&api, &caller, [&flock, &vm], &ticket).await?;
    let id = format!("{}/{write_id}", caller.token.key);
    let typed = console.write(&id, data).await?;
    Ok(ConsoleWritten { taken: typed != Typed::NotNow, in_doubt: typed == Typed::InDoubt }.into())
}
